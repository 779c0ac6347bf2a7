/* Prints a path. Its argument is the text of the network file. */

#include <lanternway.h>
#include <stdio.h>
#include <string.h>

int main(int count, char **arguments) {
    char *error = NULL;
    lanternway_client *client = lanternway_open(count > 1 ? arguments[1] : NULL, "state", NULL, &error);
    if (!client) {
        fprintf(stderr, "%s\n", error);
        return 1;
    }
    lanternway_free(lanternway_wait(client, 0, 60000));
    char *answer = lanternway_path_for(client, "{\"port\": 443}");
    bool failed = strncmp(answer, "{\"ok\"", 5);
    puts(answer);
    lanternway_free(answer);
    lanternway_close(client);
    return failed;
}
