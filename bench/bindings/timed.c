/* Does what each line of its input says, and then echoes it. */

#include <assert.h>
#include <lanternway.h>
#include <stdio.h>
#include <string.h>

static void expect(char *answer, const char *words) {
    assert(strstr(answer, words));
    lanternway_free(answer);
}

int main(int count, char **options) {
    lanternway_client *client = NULL;
    for (char line[64]; count == 2 && scanf("%63s", line) == 1; puts(line), fflush(stdout)) {
        bool is_cold = !strcmp(line, "cold");
        if (is_cold) {
            lanternway_close(client);
            expect(lanternway_open_with(options[1], &client), "\"ok\"");
        }
        if (is_cold || !strcmp(line, "refresh")) {
            lanternway_task *task = lanternway_refresh(client);
            expect(lanternway_task_wait(task, UINT32_MAX), is_cold ? "\"snapshot\"" : "\"delta\"");
            lanternway_task_free(task);
            if (is_cold) expect(lanternway_path(client, NULL, 443), "\"target\"");
        } else if (!strcmp(line, "relays")) {
            expect(lanternway_relays(client), "\"ok\"");
        } else {
            for (int n = 0; n < 1000; n++)
                expect(strcmp(line, "path") ? lanternway_relay(client, line) : lanternway_path(client, NULL, 443), "\"id\"");
        }
    }
}
