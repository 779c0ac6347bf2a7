/* Lets clients fail against a proxy that resets its connections, with SIGPIPE as C programs have it.
 * Its arguments are a network file, as text, and the proxy. */

#include <assert.h>
#include <lanternway.h>
#include <signal.h>
#include <stddef.h>

int main(int count, char **arguments) {
    assert(count == 3);
    signal(SIGPIPE, SIG_DFL);
    for (int run = 0; run < 100; run++) {
        lanternway_client *client = lanternway_open(arguments[1], NULL, arguments[2], NULL);
        assert(client);
        lanternway_free(lanternway_wait(client, 0, 25));
        lanternway_close(client);
    }
    return 0;
}
