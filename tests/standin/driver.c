/* Stands in for libcuda.so.1. It shows STANDIN_GPUS devices, as far as CUDA_VISIBLE_DEVICES lists them.
 * With STANDIN_NO_PEER_ACCESS, no device can map another's memory. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { SUCCESS = 0, INVALID = 1, OUT_OF_MEMORY = 2, NOT_INITIALIZED = 3, NO_DEVICE = 100, MOST = 16 };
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

/* Memory that other processes can map: a memory file, whose first page has its handle. */

static const uint64_t FAR = 1ull << 60, PAGE = 4096; /* backend.cpp adds the first to every address. */
typedef union {
    struct { int pid, file, gpu; size_t size; };
    char bytes[64];
} Handle;

static Handle *handle_at(uint64_t address) { return (Handle *)(address - FAR - PAGE); }

static int map(uint64_t *address, int file, size_t size) {
    void *start = mmap(0, PAGE + size, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    *address = (uint64_t)start + PAGE + FAR;
    return start == MAP_FAILED ? INVALID : SUCCESS;
}

int cuMemAlloc_v2(uint64_t *address, size_t size) {
    if (!is_started) return NOT_INITIALIZED;
    int file = memfd_create("standin", MFD_CLOEXEC);
    if (file < 0 || ftruncate(file, PAGE + size) || map(address, file, size)) return OUT_OF_MEMORY;
    *handle_at(*address) = (Handle){{getpid(), file, visible[0], size}};
    return SUCCESS;
}

int cuIpcGetMemHandle(Handle *handle, uint64_t address) {
    *handle = *handle_at(address);
    return SUCCESS;
}

int cuIpcOpenMemHandle_v2(uint64_t *address, Handle handle, unsigned flags) {
    if (!is_started) return NOT_INITIALIZED;
    if (handle.pid == getpid() || (handle.gpu != visible[0] && setting("STANDIN_NO_PEER_ACCESS", 0))) return INVALID;
    char path[64];
    snprintf(path, sizeof path, "/proc/%d/fd/%d", handle.pid, handle.file);
    int file = open(path, O_RDWR), status = file < 0 ? INVALID : map(address, file, handle.size);
    close(file);
    return status;
}

int cuIpcCloseMemHandle(uint64_t address) { return munmap(handle_at(address), PAGE + handle_at(address)->size); }

int cuMemcpyDtoDAsync_v2(uint64_t target, uint64_t source, size_t size, void *stream) {
    if (target < FAR || source < FAR) return INVALID;
    memcpy((void *)(target - FAR), (void *)(source - FAR), size);
    return SUCCESS;
}
