/* Preloaded by tests: every name resolves to the space-separated IP addresses in RESOLVED_HOSTS. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>

int getaddrinfo(const char *name, const char *port, const struct addrinfo *hints, struct addrinfo **tail) {
    (void)name;
    __typeof__(getaddrinfo) *resolve_host = dlsym(RTLD_NEXT, "getaddrinfo");
    char *hosts = strdupa(getenv("RESOLVED_HOSTS"));
    for (char *host; (host = strsep(&hosts, " ")); tail = &(*tail)->ai_next)
        if (resolve_host(host, port, hints, tail))
            return EAI_FAIL;
    return 0;
}
