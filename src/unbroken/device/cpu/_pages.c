/* Passes the pages of a large tensor that is freed on to the next large tensor.
 *
 * malloc gives such a tensor a mapping of its own, so that it leaves no hole in the heap. But Linux clears every page of
 * a new mapping, which took 6% of a Llama's step. Moving a page costs a small part of that. A page is spare only while
 * fewer are in use than earlier, so the peak of memory stays the same. */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <malloc.h>
#include <pthread.h>
#include <stdlib.h>

#include "linking.h"

enum { HUGE_PAGE = 2 << 20, LARGE = 32 << 20, MOST_SPARE = 256 };

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER; /* Allocations never wait for it, not even after a fork. */
static char *stack; /* Addresses for MOST_SPARE huge pages, of which the first `spare` are there. */
static int spare, is_recycling;
/* A call that fails may have unmapped its target, where another thread could then map something. So that address is
 * never touched again, and nor are any more pages moved. */
static int has_failed;
static int unneeded; /* The least that `spare` has been since the last call of `recycle`. */

static char *next_huge_page(void *address) { return (char *)(((uintptr_t)address + HUGE_PAGE - 1) & -HUGE_PAGE); }

static int is_large_mapping(void *block) { return block > sbrk(0) && malloc_usable_size(block) >= LARGE; }

/* Leaves an empty page behind. Another thread could map something into a hole. */
static int move_page(char *from, char *to) {
    has_failed = mremap(from, HUGE_PAGE, HUGE_PAGE, MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP, to) != to;
    return !has_failed;
}

/* Leaves only the addresses of the stack's pages from `spare` up to `end`, so that they count as no memory at all. */
static void empty_stack(int end) {
    char *start = stack + spare * HUGE_PAGE;
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED;
    if (spare < end && mmap(start, (end - spare) * HUGE_PAGE, PROT_NONE, flags, -1, 0) != start) has_failed = 1;
}

static void keep_pages(char *block, size_t size) {
    if (!stack) {
        void *room = mmap(NULL, (MOST_SPARE + 1) * HUGE_PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        if (room == MAP_FAILED) return;
        stack = next_huge_page(room);
    }
    for (char *page = next_huge_page(block); page + HUGE_PAGE <= block + size; page += HUGE_PAGE) {
        if (spare == MOST_SPARE || !move_page(page, stack + spare * HUGE_PAGE)) return;
        spare++;
    }
}

/* Returns 0 if the block may neither be used nor freed. */
static int supply_pages(char *block, size_t size) {
    int before = spare, is_whole = 1;
    for (char *page = next_huge_page(block); spare && page + HUGE_PAGE <= block + size; page += HUGE_PAGE) {
        unsigned char is_present; /* Then malloc has filled the block, as numerics/new_memory.py asks it to. */
        if (mincore(page, 1, &is_present) || is_present & 1) break;
        if (!(is_whole = move_page(stack + (spare - 1) * HUGE_PAGE, page))) {
            madvise(next_huge_page(block), page - next_huge_page(block), MADV_DONTNEED);
            break;
        }
        if (--spare < unneeded) unneeded = spare;
    }
    empty_stack(before);
    return is_whole;
}

static int allocate(void **block, size_t alignment, size_t size) {
    int error = posix_memalign(block, alignment, size);
    if (!error && size >= LARGE && is_large_mapping(*block) && !pthread_mutex_trylock(&lock)) {
        int is_usable = has_failed || supply_pages(*block, malloc_usable_size(*block));
        pthread_mutex_unlock(&lock);
        if (!is_usable) return posix_memalign(block, alignment, size);
    }
    return error;
}

static void release(void *block) {
    if (is_large_mapping(block) && !pthread_mutex_trylock(&lock)) {
        if (is_recycling && !has_failed) keep_pages(block, malloc_usable_size(block));
        pthread_mutex_unlock(&lock);
    }
    free(block);
}

static PyObject *recycle(PyObject *module, PyObject *on) {
    static int is_installed;
    if (!is_installed)
        is_installed = redirect("libc10.so", "posix_memalign", allocate) && redirect("libc10.so", "free", release);
    pthread_mutex_lock(&lock);
    is_recycling = on == Py_True && !has_failed;
    int before = spare;
    spare = unneeded = is_recycling ? spare - unneeded : 0;
    empty_stack(before);
    pthread_mutex_unlock(&lock);
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {{"recycle", recycle, METH_O}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_pages", NULL, 0, methods};

PyMODINIT_FUNC PyInit__pages(void) { return PyModuleDef_Init(&definition); }
