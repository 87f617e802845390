#!/bin/sh
# This runs the guest agent, which the test has put in the root.
exec /agent serve ""
