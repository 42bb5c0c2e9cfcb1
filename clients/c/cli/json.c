#include "json.h"

#include <errno.h>
#include <sodium.h>
#include <stdlib.h>
#include <string.h>

enum {
    MAX_DEPTH = 32,
    MAX_NAME_SIZE = 64
};
static const char DIGITS[] = "0123456789", ESCAPE_LETTERS[] = "\"\\/bfnrt",
                  ESCAPED_CHARACTERS[] = "\"\\/\b\f\n\r\t";

static const char *skip_whitespace(const char *text) {
    return text + strspn(text, " \t\r\n");
}

/* Returns the code unit of a \uXXXX escape, or -1. */
static long parse_code_unit(const char *text) {
    if (strncmp(text, "\\u", 2) != 0 || strspn(text + 2, "0123456789abcdefABCDEF") < 4)
        return -1;
    return strtol((char[]){text[2], text[3], text[4], text[5], 0}, NULL, 16);
}

static const char *skip_string(const char *text) {
    if (*text++ != '"')
        return NULL;
    for (; *text != '"'; text++) {
        if ((unsigned char)*text < ' ')
            return NULL;
        if (*text == '\\') {
            if (parse_code_unit(text) < 0 && (!text[1] || !strchr(ESCAPE_LETTERS, text[1])))
                return NULL;
            text++;
        }
    }
    return text + 1;
}

static const char *skip_digits(const char *text) {
    size_t digit_count = strspn(text, DIGITS);
    return digit_count ? text + digit_count : NULL;
}

static const char *skip_number(const char *text) {
    text = skip_digits(text + (*text == '-'));
    if (text && *text == '.')
        text = skip_digits(text + 1);
    if (text && (*text == 'e' || *text == 'E'))
        text = skip_digits(text + 1 + (text[1] == '+' || text[1] == '-'));
    return text;
}

/* Returns the value of the member that starts at `text`. */
static const char *skip_member_name(const char *text) {
    text = skip_string(text);
    if (!text || *(text = skip_whitespace(text)) != ':')
        return NULL;
    return skip_whitespace(text + 1);
}

static const char *skip_value(const char *text, int depth) {
    if (!text || depth > MAX_DEPTH)
        return NULL;
    if (strncmp(text, "true", 4) == 0 || strncmp(text, "null", 4) == 0)
        return text + 4;
    if (strncmp(text, "false", 5) == 0)
        return text + 5;
    if (*text != '{' && *text != '[')
        return *text == '"' ? skip_string(text) : skip_number(text);
    char terminator = *text == '{' ? '}' : ']';
    if (*skip_whitespace(text + 1) == terminator)
        return skip_whitespace(text + 1) + 1;
    do {
        text = skip_whitespace(text + 1);
        text = skip_value(terminator == '}' ? skip_member_name(text) : text, depth + 1);
    } while (text && *(text = skip_whitespace(text)) == ',');
    return text && *text == terminator ? text + 1 : NULL;
}

/* Returns the member or element after `value`. */
static const char *find_next_item(const char *value) {
    const char *separator = skip_whitespace(skip_value(value, 0));
    return *separator == ',' ? skip_whitespace(separator + 1) : NULL;
}

const char *json_parse_document(const char *text, size_t size) {
    const char *root = skip_whitespace(text), *end = skip_value(root, 0);
    return end && skip_whitespace(end) == text + size ? root : NULL;
}

const char *json_find_member(const char *object, const char *name) {
    const char *member = object && *object == '{' ? skip_whitespace(object + 1) : NULL;
    for (; member && *member == '"'; member = find_next_item(skip_member_name(member))) {
        char member_name[MAX_NAME_SIZE];
        if (json_read_string(member, member_name, sizeof member_name) && strcmp(member_name, name) == 0)
            return skip_member_name(member);
    }
    return NULL;
}

const char *json_get_element(const char *array, size_t index) {
    const char *element = array && *array == '[' ? skip_whitespace(array + 1) : NULL;
    if (element && *element == ']')
        return NULL;
    while (element && index--)
        element = find_next_item(element);
    return element;
}

int json_get_length(const char *value) {
    return value ? (int)(skip_value(value, 0) - value) : 0;
}

/* Decodes the character or escape at *cursor to UTF-8. Returns its size, or 0 for U+0000 or a lone surrogate.
 */
static size_t decode_character(const char **cursor, unsigned char bytes[4]) {
    const char *text = *cursor;
    long code = parse_code_unit(text);
    if (code < 0) {
        bool is_escape = *text == '\\';
        bytes[0] =
            (unsigned char)(is_escape ? ESCAPED_CHARACTERS[strchr(ESCAPE_LETTERS, text[1]) - ESCAPE_LETTERS]
                                      : *text);
        *cursor += is_escape ? 2 : 1;
        return 1;
    }
    *cursor += 6;
    if (code >= 0xD800 && code < 0xE000) {
        long low_surrogate = parse_code_unit(*cursor);
        if (code >= 0xDC00 || low_surrogate < 0xDC00 || low_surrogate >= 0xE000)
            return 0;
        code = 0x10000 + (code - 0xD800) * 0x400 + low_surrogate - 0xDC00;
        *cursor += 6;
    }
    if (code == 0)
        return 0;
    static const unsigned char leading_bits[] = {0x00, 0xC0, 0xE0, 0xF0};
    size_t size = code < 0x80 ? 1 : code < 0x800 ? 2 : code < 0x10000 ? 3 : 4;
    for (size_t index = size - 1; index > 0; index--, code >>= 6)
        bytes[index] = (unsigned char)(0x80 | (code & 0x3F));
    bytes[0] = (unsigned char)(leading_bits[size - 1] | code);
    return size;
}

bool json_read_string(const char *value, char *text, size_t capacity) {
    if (!value || *value++ != '"')
        return false;
    size_t length = 0;
    while (*value != '"') {
        unsigned char bytes[4];
        size_t size = decode_character(&value, bytes);
        if (size == 0 || length + size >= capacity)
            return false;
        memcpy(text + length, bytes, size);
        length += size;
    }
    text[length] = 0;
    return true;
}

bool json_read_hexadecimal(const char *value, uint8_t *bytes, size_t capacity, size_t *size) {
    return value && *value == '"' &&
           sodium_hex2bin(bytes, capacity, value + 1, (size_t)json_get_length(value) - 2, NULL, size, NULL) ==
               0;
}

bool json_read_unsigned(const char *value, uint64_t max_value, uint64_t *number) {
    if (!value || !skip_digits(value) || skip_digits(value) != skip_number(value))
        return false;
    errno = 0;
    *number = strtoull(value, NULL, 10);
    return errno == 0 && *number <= max_value;
}

bool json_read_double(const char *value, double *number) {
    if (!value || !skip_number(value))
        return false;
    *number = strtod(value, NULL);
    return true;
}
