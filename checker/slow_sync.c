/* Preloaded, it makes the syncs under $SLOW_FOLDER take as long as at 250 kB/s, once $SLOW_FOLDER.slow exists. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static void delay(int file) {
    char link[64], path[4096] = "", flag[4096];
    const char *folder = getenv("SLOW_FOLDER");
    struct stat status;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (!folder || readlink(link, path, sizeof path - 1) < 0 || strstr(path, folder) != path || fstat(file, &status)) return;
    const char *name = path + strlen(folder);
    /* The registry, the agent's own probe and saves stay quick, as small files do. Only exports can show the trouble. */
    if (!S_ISREG(status.st_mode) || strstr(name, "/saves/") || !(strstr(name, "/runs/") || strstr(name, "/drafts/"))) return;
    snprintf(flag, sizeof flag, "%s.slow", folder);
    for (off_t left = status.st_size; left > 0 && !access(flag, F_OK); left -= 12500) usleep(50000);
}

int fsync(int file) {
    delay(file);
    return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(file);
}

int fdatasync(int file) {
    delay(file);
    return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(file);
}
