# Where the time goes in the board's incident

## The question for a borrowed machine

The machine at hand has a load of 30 to 70 from other work. That hides how much of a trustee's time is computing, and how long writes stop. So one quiet machine of 32 cores is borrowed for this: how far from its floor is the incident at a tenth of the size, and with a trustee's full load?
