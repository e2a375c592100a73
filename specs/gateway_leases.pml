/* Leases of one gateway's capacity; see journal/backhaul.md. A gateway with a wrong clock leases one
 * unit of capacity per epoch, and restarts without its state. Answers arrive at any later time, or
 * never, so a node holds everything that was ever sent to it.
 *
 * Safety: no epoch is leased to both nodes.
 */
#define LEASE_EPOCHS 3
#define MAX_ERROR 1
#define LAST_EPOCH 7
#define EPOCH_COUNT (LAST_EPOCH + MAX_ERROR + LEASE_EPOCHS)

#if defined(WEAKEN_NO_RESTART_WAIT)
#define RESTART_WAIT 0
#elif defined(WEAKEN_NO_CLOCK_MARGIN)
#define RESTART_WAIT LEASE_EPOCHS
#else
#define RESTART_WAIT (LEASE_EPOCHS + 2 * MAX_ERROR)
#endif

byte true_epoch = MAX_ERROR;
byte holders[EPOCH_COUNT]; /* The node to which any incarnation has sent the epoch, or 0. */
byte lessees[EPOCH_COUNT]; /* The same as this incarnation knows it. */
byte first_epoch;

active proctype gateway() {
  byte clock_epoch, epoch, node;
end:
  do
  :: atomic { true_epoch < LAST_EPOCH -> true_epoch++ }
  :: atomic {
       select (clock_epoch : (true_epoch - MAX_ERROR) .. (true_epoch + MAX_ERROR));
       if
       :: /* A request. */
          select (node : 1 .. 2);
          for (epoch : clock_epoch .. clock_epoch + LEASE_EPOCHS - 1) {
            if
            :: epoch >= first_epoch && lessees[epoch] == 0 ->
               assert(holders[epoch] == 0 || holders[epoch] == node);
               lessees[epoch] = node;
               holders[epoch] = node
            :: else
            fi
          }
       :: /* A restart. */
          for (epoch : 0 .. EPOCH_COUNT - 1) { lessees[epoch] = 0 }
          first_epoch = clock_epoch + RESTART_WAIT
       fi;
       clock_epoch = 0; epoch = 0; node = 0
     }
  od
}
