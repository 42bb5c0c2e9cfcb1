/* Reads random_state, and then for each episode whether the device may act, and its return under the fallback and
 * under the policy. Prints 1 where the policy acts. The check is saved and restored after every episode. */

#include <inttypes.h>
#include <stdio.h>

#include "fleetgrad.h"

int main(void) {
    fg_return_check check = {0};
    uint8_t data[FG_RETURN_CHECK_SIZE];
    double may_act, returns[2];
    if (scanf("%" SCNu64, &check.random_state) != 1) return 1;
    while (scanf("%lf %lf %lf", &may_act, &returns[0], &returns[1]) == 3) {
        bool is_policy = may_act > 0 && fg_allows_policy(&check);
        printf("%d\n", is_policy);
        (may_act > 0 ? fg_record_episode : fg_record_reference)(&check, returns[is_policy]);
        fg_encode_return_check(&check, data);
        check = (fg_return_check){0};
        if (fg_decode_return_check(&check, data, sizeof data) != FG_OK) return 1;
        data[FG_HASH_SIZE] ^= 1;
        if (fg_decode_return_check(&check, data, sizeof data) != FG_DIGEST_MISMATCH) return 1;
        if (fg_decode_return_check(&check, data, sizeof data - 1) != FG_MALFORMED) return 1;
    }
    return 0;
}
