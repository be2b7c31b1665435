/* Stands in for libcuda.so.1. It shows STANDIN_GPUS devices, as far as CUDA_VISIBLE_DEVICES lists them. */
#include <stdio.h>
#include <stdlib.h>

enum { SUCCESS = 0, NOT_INITIALIZED = 3, NO_DEVICE = 100, MOST = 16 };
static int is_started, count, visible[MOST];

static long long setting(const char *name, long long unset) { return getenv(name) ? atoll(getenv(name)) : unset; }

int cuInit(unsigned flags) {
    if (!is_started) { /* Like the real driver, it reads the variable only once. */
        int installed = setting("STANDIN_GPUS", 1);
        char *rest = getenv("CUDA_VISIBLE_DEVICES");
        for (; !rest && count < installed; count++) visible[count] = count;
        for (int gpu, length; rest && sscanf(rest, "%d%n", &gpu, &length) == 1 && gpu < installed && count < MOST;) {
            visible[count++] = gpu;
            rest += length + (rest[length] == ',');
        }
        is_started = 1;
    }
    return count ? SUCCESS : NO_DEVICE;
}

int cuDeviceGetCount(int *out) {
    if (is_started) *out = count;
    return is_started ? SUCCESS : NOT_INITIALIZED;
}

int cuDeviceGet(int *gpu, int index) {
    *gpu = visible[index];
    return SUCCESS;
}

int cuDeviceGetName(char *name, int size, int gpu) {
    snprintf(name, size, "%s", gpu == setting("STANDIN_ODD_GPU", -1) ? "an odd stand-in" : "a stand-in");
    return SUCCESS;
}

int cuDeviceTotalMem_v2(size_t *bytes, int gpu) {
    *bytes = setting("STANDIN_BYTES", 16ll << 30);
    return SUCCESS;
}
