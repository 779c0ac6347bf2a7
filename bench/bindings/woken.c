/* What an app does when it is woken: it opens a client, perhaps refreshes, and takes a path.
 * It prints its CPU time in ms, its peak memory in kB, what it has now, and how much of that is not code. */

#include <assert.h>
#include <lanternway.h>
#include <stdio.h>
#include <string.h>
#include <time.h>

static double cpu_ms(void) {
    struct timespec time;
    clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
    return time.tv_sec * 1e3 + time.tv_nsec / 1e6;
}

int main(int count, char **arguments) {
    lanternway_client *client;
    double began = cpu_ms();
    assert(count == 3 && strstr(lanternway_open_with(arguments[1], &client), "\"ok\""));
    if (strcmp(arguments[2], "stored"))
        assert(strstr(lanternway_task_wait(lanternway_refresh(client), UINT32_MAX), arguments[2]));
    assert(strstr(lanternway_path(client, NULL, 443), "\"target\""));
    printf("%f", cpu_ms() - began);
    FILE *status = fopen("/proc/self/status", "r");
    for (char line[256]; fgets(line, sizeof line, status);) {
        long kb;
        if (sscanf(line, "VmHWM: %ld", &kb) || sscanf(line, "RssAnon: %ld", &kb) || sscanf(line, "VmRSS: %ld", &kb)) printf(" %ld", kb);
    }
    lanternway_close(client);
}
