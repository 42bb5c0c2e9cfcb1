/* Reads each episode's return under the fallback and under the policy. Prints 1 where the policy acts. */

#include <stdio.h>

#include "fleetgrad.h"

int main(void) {
    fg_return_check check = {0};
    double returns[2];
    while (scanf("%lf %lf", &returns[0], &returns[1]) == 2) {
        bool is_allowed = fg_allows_policy(&check);
        printf("%d\n", is_allowed);
        fg_record_episode(&check, returns[is_allowed]);
    }
    return 0;
}
