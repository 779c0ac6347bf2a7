/* Calls every function of the header. Its argument is a running network's file, as text. */

#include <assert.h>
#include <fcntl.h>
#include <lanternway.h>
#include <stddef.h>
#include <stdio.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

static bool has(char *text, const char *words) {
    bool found = strstr(text, words) != NULL;
    lanternway_free(text);
    return found;
}

static char *outcome(lanternway_task *task) {
    char *answer = lanternway_task_wait(task, 60000);
    lanternway_task_free(task);
    return answer;
}

/* A child's calls fail at once, whatever their timeout, and it can open a client of its own. */
static void check_fork(lanternway_client *client, const char *network) {
    int status = 0;
    lanternway_task *task = lanternway_list_after(client, UINT64_MAX);
    if (fork() == 0) {
        alarm(100);
        assert(has(outcome(task), "before a fork") && has(outcome(lanternway_refresh(client)), "before a fork"));
        assert(has(lanternway_wait(client, UINT64_MAX, UINT32_MAX), "before a fork"));
        assert(has(lanternway_path(client, NULL, 443), "before a fork"));
        assert(has(lanternway_set_reach(client, NULL), "before a fork"));
        assert(!lanternway_document(client));
        lanternway_set_dormant(client, true);
        lanternway_close(client);
        client = lanternway_open(network, NULL, NULL, NULL);
        assert(has(lanternway_wait(client, 0, 60000), "\"stale\":false"));
        _exit(0);
    }
    assert(wait(&status) > 0 && status == 0);
    assert(!lanternway_task_wait(task, 0));
    lanternway_task_free(task);
}

static bool refuse(uint64_t socket) {
    assert(fcntl(socket, F_GETFD) >= 0);
    return false;
}

static void check_answers(const char *network) {
    static char options[1 << 16] = "{\"dormant\":true,\"network\":\"";
    char *end = options + strlen(options);
    while (*network) end += sprintf(end, "\\u%04x", *network++);
    strcpy(end, "\"}");
    lanternway_client *client = NULL;
    assert(has(lanternway_open_with(options, &client), "give `state_dir`") && !client);
    strcpy(end, "\",\"state_dir\":null}");
    assert(has(lanternway_open_with("{\"proxi\":\"\"}", &client), "unknown field `proxi`") && !client);
    assert(has(lanternway_open_with(options, NULL), "\"kind\":\"input\""));
    assert(has(lanternway_open_with(options, &client), "{\"ok\":null}"));
    assert(has(lanternway_relays(client), "\"kind\":\"no_list\""));
    lanternway_protect_sockets(refuse);
    assert(has(outcome(lanternway_refresh_within(client, 50000)), "could not protect"));
    lanternway_protect_sockets(NULL);
    assert(has(outcome(lanternway_refresh(client)), "\"via\":\"snapshot\""));
    assert(has(lanternway_relays(client), "accept:80,443") && has(lanternway_guards(client), "\"Guard\""));
    assert(has(lanternway_relay(client, "127.0.0.1:1"), "{\"ok\":null}"));
    assert(has(lanternway_relay(client, "nobody"), "neither") && has(lanternway_relay(client, NULL), "NULL"));
    assert(has(lanternway_params(client), "{\"ok\":{") && has(lanternway_int_params(client), "{\"ok\":{"));
    assert(has(lanternway_path_for(client, "{\"port\":443}"), "{\"ok\":{\"guard\""));
    assert(has(lanternway_path_for(client, "{}"), "a port from 1"));
    assert(has(lanternway_choose(client, "{\"position\":\"middle\"}"), "\"target\""));
    assert(has(lanternway_set_geography(client, NULL, 0, (const uint8_t *)"x", 1), "not an MMDB file"));
    assert(has(lanternway_set_geography(client, NULL, 0, NULL, 0), "{\"ok\":null}"));
    assert(has(lanternway_path_for(client, "{\"port\":443,\"wishes\":{\"exit_country\":\"de\"}}"), "of countries"));
    assert(has(lanternway_path_for(client, "{\"port\":443,\"wishes\":{\"excluding\":[\"127.0.0.0/8\"]}}"), "no_guard"));
    assert(has(lanternway_errand_guards(client, "127.0.0.1:1"), "isn't opening"));
    assert(has(lanternway_accept_errand_guard(client, "127.0.0.1:1", "127.0.0.1:2", NULL), "NULL"));
    assert(has(outcome(lanternway_details(client)), "\"nickname\":\"a\""));
    assert(has(outcome(lanternway_flush(client)), "{\"ok\":null}"));
    assert(has(lanternway_set_clock_offset(client, INT64_MIN), "century"));
    assert(has(lanternway_set_clock_offset(client, 86400000), "ok") && has(lanternway_relays(client), "no_list"));
    lanternway_task *task = lanternway_list_after(client, UINT64_MAX);
    lanternway_close(client);
    assert(has(lanternway_task_wait(task, 60000), "closed") && has(outcome(task), "already"));
    lanternway_task_free(NULL);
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
    assert(has(lanternway_wait(client, 0, 0), "\"splits\":[]") && !lanternway_split_document(client, 1));
    assert(has(lanternway_path(client, NULL, 443), "\"onion_key\""));
    assert(has(lanternway_path(client, "nobody", 443), "\"error\""));
    assert(has(lanternway_path(client, NULL, 25), "an exit to port 25"));
    assert(has(lanternway_path_with(client, NULL, 443, "ipv4"), "\"onion_key\""));
    assert(has(lanternway_path_with(client, NULL, 443, "ipv6"), "an exit to port 443"));
    assert(has(lanternway_path_with(client, NULL, 443, "quick"), "is not stable"));
    assert(has(lanternway_set_reach(client, "ipv4 https"), "or a port"));
    assert(!lanternway_set_reach(client, "ipv6 443") && has(lanternway_path(client, NULL, 443), "guards"));
    assert(!lanternway_set_reach(client, NULL) && has(lanternway_path(client, NULL, 443), "\"onion_key\""));
    check_answers(arguments[1]);
    check_fork(client, arguments[1]);
    lanternway_set_dormant(client, true);
    assert(has(lanternway_wait(client, 0, 0), "\"dormant\":true"));
    lanternway_close(client);
    lanternway_close(NULL);
    lanternway_free(NULL);
    return 0;
}
