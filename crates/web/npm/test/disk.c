/* A preload that gives the folder $FAULTY a fault for as long as a file of that fault's name is in the working one. */

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define NEXT(name) ((typeof(&name))dlsym(RTLD_NEXT, #name))

static int has(const char *fault) { return !access(fault, F_OK); }

static int fail(int cause) { return errno = cause, -1; }

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    if (strstr(path, getenv("FAULTY"))) {
        if (!unlink("pause") && !kill(getpid(), SIGSTOP)) usleep(300000);
        while (has("hung")) usleep(10000);
        if (flags & O_CREAT && has("read-only")) return fail(EROFS);
    }
    return NEXT(open64)(path, flags, mode);
}

int mkdir(const char *path, mode_t mode) {
    if (NEXT(mkdir)(path, mode)) return -1;
    return has("read-only") && !rmdir(path) ? fail(EROFS) : 0;
}

ssize_t write(int file, const void *bytes, size_t count) {
    struct stat found;
    while (!fstat(file, &found) && S_ISREG(found.st_mode) && file > 2 && has("stalled")) usleep(10000);
    return NEXT(write)(file, bytes, count);
}

int fsync(int file) {
    while (has("stalled")) usleep(10000);
    return has("full") ? fail(ENOSPC) : NEXT(fsync)(file);
}

int rename(const char *from, const char *to) {
    static int writes;
    char fault[32];
    if (NEXT(rename)(from, to)) return -1;
    sprintf(fault, "kill-%d", ++writes);
    return has(fault) ? kill(getpid(), SIGKILL) : 0;
}

/* This is how Chromium syncs. */
int fdatasync(int file) {
    char link[32], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("FAULTY")))
        while (has("unsynced")) usleep(10000);
    return NEXT(fdatasync)(file);
}
