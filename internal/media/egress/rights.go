package egress

// SetCanSubscribe replaces Config.CanSubscribe. SetSubscription must follow.
func (r *Receiver) SetCanSubscribe(canSubscribe bool) { r.config.CanSubscribe = canSubscribe }
