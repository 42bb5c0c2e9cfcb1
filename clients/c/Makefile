BUILD_DIRECTORY ?= build
CFLAGS ?= -O2
# Fused multiply-add would change the last bit of the reconstructed parameters.
override CFLAGS += -std=c11 -Wall -Wextra -Wpedantic -Wconversion -Wshadow -Werror -ffp-contract=off
override CPPFLAGS += -Iinclude -Icli
override LDLIBS += -lsodium -lm

HEADERS := $(wildcard include/*.h src/*.h cli/*.h checks/*.h)
LIBRARY := $(BUILD_DIRECTORY)/libfleetgrad.a
LIBRARY_OBJECTS := $(patsubst %.c,$(BUILD_DIRECTORY)/%.o,$(wildcard src/*.c))
CLI_OBJECTS := $(patsubst %.c,$(BUILD_DIRECTORY)/%.o,$(wildcard cli/*.c))
PARSER_OBJECTS := $(addprefix $(BUILD_DIRECTORY)/cli/,json.o provisioning.o system.o)
CHECK_PROGRAMS := $(patsubst checks/%.c,$(BUILD_DIRECTORY)/%,$(wildcard checks/*.c))

.PHONY: all checks clean

all: $(LIBRARY) $(BUILD_DIRECTORY)/fleetgrad-client

checks: $(CHECK_PROGRAMS)

clean:
	$(RM) $(LIBRARY) $(BUILD_DIRECTORY)/fleetgrad-client $(CHECK_PROGRAMS) $(BUILD_DIRECTORY)/*/*.o

$(LIBRARY): $(LIBRARY_OBJECTS)
	$(AR) rcs $@ $^

$(BUILD_DIRECTORY)/fleetgrad-client: $(CLI_OBJECTS) $(LIBRARY)
	$(CC) $(CFLAGS) $(LDFLAGS) -pthread -o $@ $^ $(LDLIBS)

$(CHECK_PROGRAMS): $(BUILD_DIRECTORY)/%: $(BUILD_DIRECTORY)/checks/%.o $(PARSER_OBJECTS) $(LIBRARY)
	$(CC) $(CFLAGS) $(LDFLAGS) -o $@ $^ $(LDLIBS)

# Only the library is free of POSIX.
$(BUILD_DIRECTORY)/cli/%.o: override CPPFLAGS += -D_XOPEN_SOURCE=700

$(BUILD_DIRECTORY)/%.o: %.c $(HEADERS)
	@mkdir -p $(@D)
	$(CC) $(CPPFLAGS) $(CFLAGS) -c -o $@ $<
