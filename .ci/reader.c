/* Keeps a file open as most programs on Windows do, until its input ends. */

#include <stdio.h>

int main(int count, char **arguments) {
    if (count != 2 || !fopen(arguments[1], "rb")) return 1;
    puts("opened");
    fflush(stdout);
    while (getchar() != EOF) {}
}
