/* Redirects the calls that one of PyTorch's libraries makes of a function. Other libraries are not affected. */
#include <dlfcn.h>
#include <link.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

/* The entry of a library's global offset table through which it calls the function with this name. */
static void **entry_of(struct link_map *library, const char *name) {
    ElfW(Addr) table[DT_NUM] = {0};
    for (ElfW(Dyn) *one = library->l_ld; one->d_tag != DT_NULL; one++)
        if (one->d_tag < DT_NUM) table[one->d_tag] = one->d_un.d_ptr;
    if (table[DT_JMPREL] < library->l_addr) return NULL; /* Only glibc's loader turns these into addresses. */
    ElfW(Rela) *entries = (void *)table[DT_JMPREL];
    ElfW(Sym) *symbols = (void *)table[DT_SYMTAB];
    for (size_t i = 0; i < table[DT_PLTRELSZ] / sizeof *entries; i++)
        if (!strcmp((char *)table[DT_STRTAB] + symbols[ELF64_R_SYM(entries[i].r_info)].st_name, name))
            return (void **)(library->l_addr + entries[i].r_offset);
    return NULL;
}

/* Returns whether that was possible. */
static int redirect(const char *library_name, const char *name, void *replacement) {
    void *handle = dlopen(library_name, RTLD_NOW | RTLD_NOLOAD), **entry;
    struct link_map *library;
    if (!handle || dlinfo(handle, RTLD_DI_LINKMAP, &library) || !(entry = entry_of(library, name))) return 0;
    if (mprotect((void *)((uintptr_t)entry & -getpagesize()), 1, PROT_READ | PROT_WRITE)) return 0;
    *entry = replacement;
    return 1;
}
