/* The UDP sockets to the replicas. */
#ifndef FLEETGRAD_TRANSPORT_H
#define FLEETGRAD_TRANSPORT_H

#include "fleetgrad_client.h"
#include "provisioning.h"

enum {
    ADDRESS_FAMILY_COUNT = 2
};

typedef struct {
    int sockets[ADDRESS_FAMILY_COUNT]; /* IPv4 and IPv6. Each is -1 until it is needed. */
    int reply_family;                  /* Of the last authentic reply, or AF_UNSPEC. */
} udp_transport;

typedef struct {
    int family;
    size_t size;
    uint8_t data[FG_MAX_DATAGRAM_SIZE + 1];
} udp_datagram;

void init_transport(udp_transport *transport);

/* A failure is a warning, and is handled like a lost datagram. */
void send_transmission(udp_transport *transport, const replica_address *replicas,
                       const fg_transmission *transmission);

/* Returns false if no datagram is queued. */
bool receive_datagram(const udp_transport *transport, udp_datagram *datagram);

#endif
