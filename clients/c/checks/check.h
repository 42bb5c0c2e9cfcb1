#ifndef FLEETGRAD_CHECK_H
#define FLEETGRAD_CHECK_H

#include "system.h"

#define CHECK(condition)                                                                                     \
    ((condition) ? (void)0 : exit_with_error("line %d: %s is false", __LINE__, #condition))

#endif
