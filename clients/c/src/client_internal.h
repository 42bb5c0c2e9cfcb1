/* What the parts of the state machine call in each other. */
#ifndef FLEETGRAD_CLIENT_INTERNAL_H
#define FLEETGRAD_CLIENT_INTERNAL_H

#include "fleetgrad_client.h"
#include "internal.h"

enum {
    STOP_MILLISECONDS = 300000 /* A stop must arrive within this time and a round trip. */
};

/* client_certificate.c */

/* Derives the session keys of `state.certificate`, or discards it unless it is valid and newer. */
void fg_init_keys(fg_client *client);

void fg_record_sealed_request(fg_client *client, int64_t now);
int64_t fg_get_certificate_time(const fg_client *client);
void fg_send_certificate_request(fg_client *client, int64_t now, fg_transmission *transmission);

/* Takes an unverified certificate, and returns FG_EVENT_* bits. */
unsigned fg_handle_certificate(fg_client *client, const fg_certificate *certificate, int64_t now);

/* client_exchange.c */

/* Requires size <= FG_HASH_SIZE. */
void fg_draw_random_bytes(fg_client *client, void *bytes, size_t size);

/* Schedules the next request of an exchange that has made progress. */
void fg_continue_exchange(fg_exchange *exchange, int64_t send_time);

/* Fills in the header of `request`, seals it, and schedules its retry. Returns false if the operation fails.
 */
bool fg_send_request(fg_client *client, fg_operation operation, fg_request *request, int64_t now,
                     fg_transmission *transmission);

/* Returns the request that `reply` answers, or NULL if there is none or `reply` is a duplicate. */
const fg_sent_request *fg_match_reply(fg_client *client, const uint8_t nonce[FG_NONCE_SIZE],
                                      const fg_reply *reply, int64_t now);

/* Returns the exchange that sent `sent`, or NULL if it has ended or restarted since. */
fg_exchange *fg_find_exchange(fg_client *client, const fg_sent_request *sent);

void fg_handle_refusal(fg_client *client, const fg_sent_request *sent, const fg_reply *refusal, int64_t now);

/* client_fetch.c */

void fg_reset_download(fg_client *client);

/* Returns true if the target of the reply's part was the latest version when it was served. */
bool fg_names_head(const fg_sent_request *sent, const fg_reply *reply);

/* Returns true if the part has installed a version. */
bool fg_handle_part(fg_client *client, const fg_sent_request *sent, const fg_reply *reply, int64_t now);

/* client_poll.c */

int64_t fg_get_poll_time(const fg_client *client);

/* Schedules the retry of the poll that is being sent, and returns the failover count of its replica. */
size_t fg_record_poll(fg_client *client, int64_t now);

/* Takes any reply. A served one postpones the next poll, unless it answers a submission. */
void fg_postpone_poll(fg_client *client, const fg_sent_request *sent, const fg_reply *reply, int64_t now);

/* client_submission.c */

void fg_recover_sequence(fg_client *client, uint32_t highest_sequence);
void fg_handle_outcome(fg_client *client, fg_exchange *exchange, const fg_reply *reply, int64_t now);

#endif
