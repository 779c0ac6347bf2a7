/* Calls every function of the header. Its argument is a running network's file, as text. */

#include <assert.h>
#include <lanternway.h>
#include <stddef.h>
#include <string.h>

static bool has(char *text, const char *words) {
    bool found = strstr(text, words) != NULL;
    lanternway_free(text);
    return found;
}

int main(int count, char **arguments) {
    char *error = NULL;
    assert(count == 2);
    assert(!lanternway_open("format = ", NULL, NULL, &error) && has(error, "line 1"));
    assert(!lanternway_open(arguments[1], NULL, "http://proxy:1", &error) && has(error, "SOCKS5"));
    assert(!lanternway_open(NULL, NULL, NULL, NULL));

    lanternway_client *client = lanternway_open(arguments[1], NULL, NULL, NULL);
    assert(client && has(lanternway_wait(client, 0, 60000), "\"stale\":false"));
    assert(has(lanternway_document(client), "\nsignature "));
    assert(has(lanternway_path(client, NULL, 443), "\"onion_key\""));
    assert(has(lanternway_path(client, "nobody", 443), "\"error\""));
    assert(has(lanternway_path(client, NULL, 25), "an exit to port 25"));
    lanternway_set_dormant(client, true);
    assert(has(lanternway_wait(client, 0, 0), "\"dormant\":true"));
    lanternway_close(client);
    lanternway_close(NULL);
    lanternway_free(NULL);
    return 0;
}
