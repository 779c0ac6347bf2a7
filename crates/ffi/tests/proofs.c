/* Checks the proofs of a path. Its argument is the file of a running network with key proofs, as text.
 * Each relay's agent has a folder here, named by the relay's port. */

#include <assert.h>
#include <lanternway.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static bool has(char *text, const char *words) {
    bool found = strstr(text, words) != NULL;
    lanternway_free(text);
    return found;
}

/* Returns false if the agent has no proof yet. */
static bool check_hop(lanternway_client *client, const char *hop) {
    char target[1024], name[64];
    unsigned port, period;
    uint8_t proof[8192];
    assert(sscanf(strstr(hop, "\"target\""), "\"target\":\"%1023[0-9a-f]", target) == 1);
    assert(sscanf(strstr(hop, "\"period\""), "\"period\":%u", &period) == 1);
    assert(sscanf(strstr(hop, "127.0.0.1"), "127.0.0.1:%u", &port) == 1);
    snprintf(name, sizeof name, "%u/proofs/%u", port, period);
    FILE *file = fopen(name, "rb");
    if (!file) return false;
    size_t length = fread(proof, 1, sizeof proof, file);
    fclose(file);

    assert(has(lanternway_keys(client, target, proof, length), "\"onion_key\":\""));
    assert(has(lanternway_keys(client, target, NULL, 0), "gave no key proof"));
    assert(has(lanternway_keys(client, target, proof, length - 1), "cut short"));
    assert(has(lanternway_keys(client, "00", proof, length), "not one that a path gave"));
    assert(has(lanternway_keys(client, NULL, proof, length), "is NULL"));
    proof[16] ^= 1;
    assert(has(lanternway_keys(client, target, proof, length), "is not that of the entry"));
    return true;
}

int main(int count, char **arguments) {
    assert(count == 2);
    alarm(100);
    lanternway_client *client = lanternway_open(arguments[1], NULL, NULL, NULL);
    assert(client && !has(lanternway_wait(client, 0, 60000), "\"period\":null"));
    assert(has(lanternway_document(client), "lanternway-map "));
    for (bool is_checked = false; !is_checked; usleep(10000)) {
        char *path = lanternway_path(client, NULL, 443);
        assert(strstr(path, "\"needs_proof\":true") && !strstr(path, "\"onion_key\":\""));
        is_checked = check_hop(client, strstr(path, "\"guard\"")) && check_hop(client, strstr(path, "\"middle\"")) &&
                     check_hop(client, strstr(path, "\"exit\""));
        lanternway_free(path);
    }
    lanternway_close(client);
    return 0;
}
