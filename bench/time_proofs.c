/* Times a path and the check of its three key proofs through the C library.
 * Run it in the folder that the client's example time_proofs has filled. */

#include <assert.h>
#include <lanternway.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { RUNS = 1000 };

static struct { uint8_t bytes[1024]; size_t length; } proofs[1 << 16];
static char network[1 << 16];

static double microseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

static int ascending(const void *a, const void *b) {
    return (*(const double *)a > *(const double *)b) - (*(const double *)a < *(const double *)b);
}

static void report(const char *what, double *times) {
    qsort(times, RUNS, sizeof *times, ascending);
    printf("%s: median %.1f us, p99 %.1f us\n", what, times[RUNS / 2], times[RUNS * 99 / 100]);
}

static void check(lanternway_client *client, const char *hop) {
    char target[1024];
    unsigned port;
    sscanf(strstr(hop, "\"target\""), "\"target\":\"%1023[0-9a-f]", target);
    sscanf(strstr(hop, "\"addresses\""), "\"addresses\":[\"%*[0-9.]:%u", &port);
    char *keys = lanternway_keys(client, target, proofs[port].bytes, proofs[port].length);
    assert(strstr(keys, "onion_key"));
    lanternway_free(keys);
}

int main(void) {
    FILE *text = fopen("network.toml", "r"), *file = fopen("proofs", "rb");
    assert(text && file && fread(network, 1, sizeof network - 1, text));
    uint8_t length[2];
    for (int port = 1; fread(length, 2, 1, file); port++)
        proofs[port].length = fread(proofs[port].bytes, 1, length[0] << 8 | length[1], file);
    lanternway_client *client = lanternway_open(network, "state", NULL, NULL);
    lanternway_set_dormant(client, true);

    double choosing[RUNS], checking[RUNS];
    for (int run = 0; run < RUNS; run++) {
        double start = microseconds();
        char *path = lanternway_path(client, NULL, 443);
        double chosen = microseconds();
        check(client, strstr(path, "\"guard\""));
        check(client, strstr(path, "\"middle\""));
        check(client, strstr(path, "\"exit\""));
        choosing[run] = chosen - start;
        checking[run] = microseconds() - chosen;
        lanternway_free(path);
    }
    report("a path", choosing);
    report("its three proofs", checking);
    lanternway_close(client);
}
