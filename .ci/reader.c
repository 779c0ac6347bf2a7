/* Keeps a file open as most programs on Windows do, until its input ends. */

#include <stdio.h>
#include <windows.h>

int main(int count, char **arguments) {
    /* It can't be opened at the instant when it is replaced. */
    while (!fopen(arguments[1], "rb")) Sleep(10);
    puts("opened");
    fflush(stdout);
    while (getchar() != EOF) {}
}
