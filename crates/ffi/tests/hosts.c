/* Hosts that exit, fork, move, wait for signals or run out of threads. The arguments are a scene, and the text of a
 * network file whose servers all refuse connections. */

#define _GNU_SOURCE
#include <assert.h>
#include <dlfcn.h>
#include <errno.h>
#include <lanternway.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

static _Atomic int threads_allowed = 1000;
static lanternway_client *client;

/* As a limit on processes or memory would. */
int pthread_create(pthread_t *thread, const pthread_attr_t *how, void *(*run)(void *), void *with) {
    __typeof__(pthread_create) *real = dlsym(RTLD_NEXT, "pthread_create");
    /* A new thread starts with its maker's signals, and must not take the host's for an instant. */
    sigset_t blocked;
    assert(!pthread_sigmask(SIG_BLOCK, NULL, &blocked) && sigismember(&blocked, SIGTERM));
    return threads_allowed-- > 0 ? real(thread, how, run, with) : EAGAIN;
}

/* Waits for the error of a whole download. */
static void await_refusals(void) {
    for (int tries = 0; !strstr(lanternway_wait(client, 0, 100), "no valid document"); tries++)
        assert(tries < 300);
}

static void use_and_close(void) {
    await_refusals();
    assert(!lanternway_set_reach(client, "443") && strstr(lanternway_path(client, NULL, 443), "no valid document"));
    lanternway_close(client);
}

/* The child gives the numbers of all that it inherited to sockets of its own. */
static void open_in_a_child(const char *network) {
    int status, ends[16];
    char bytes[9];
    if (fork()) {
        assert(wait(&status) > 0 && status == 0);
        return;
    }
    for (int number = 3; number < 1024; number++) close(number);
    for (int end = 0; end < 16; end += 2) assert(!socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends + end));
    for (int end = 0; end < 16; end++) assert(write(ends[end], "hello", 5) == 5);
    assert((client = lanternway_open(network, NULL, NULL, NULL)));
    await_refusals();
    for (int end = 0; end < 16; end++) assert(read(ends[end], bytes, sizeof bytes) == 5);
}

/* As a host does that takes its signals with sigwait or signalfd. */
static void await_a_signal(void) {
    sigset_t set;
    int number;
    assert(!sigemptyset(&set) && !sigaddset(&set, SIGTERM) && !pthread_sigmask(SIG_BLOCK, &set, NULL));
    assert(!kill(getpid(), SIGTERM) && !sigwait(&set, &number));
}

int main(int count, char **arguments) {
    assert(count == 3);
    const char *scene = arguments[1], *network = arguments[2];
    if (!strcmp(scene, "threads")) threads_allowed = 1;
    if (!strcmp(scene, "stall")) {
        /* Without a writer, a pipe blocks whoever opens it. */
        char *error;
        assert(!mkdir("state", 0700) && !mkfifo("state/guards", 0600) && !alarm(60));
        assert(!lanternway_open(network, "state", NULL, &error) && strstr(error, "its disk has taken over 20 s"));
        return 0;
    }
    assert((client = lanternway_open(network, "state", NULL, NULL)));
    await_refusals();
    if (!strcmp(scene, "exit")) return atexit(use_and_close);
    if (!strcmp(scene, "move")) {
        assert(!mkdir("elsewhere", 0700) && !chdir("elsewhere") && !unlink("../state/guards"));
        use_and_close();
        assert(access("state", F_OK) && !access("../state/guards", F_OK));
        return 0;
    }
    if (!strcmp(scene, "signal")) await_a_signal();
    use_and_close();
    if (!strcmp(scene, "fork")) open_in_a_child(network);
    return 0;
}
