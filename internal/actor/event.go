package actor

// EventType says what has happened to an actor.
type EventType string

// These are the events that go to a webhook. Each comes with a write that the registry makes anyway.
const (
	EventCreated  EventType = "actor.created"
	EventUpdated  EventType = "actor.updated"
	EventCrashed  EventType = "actor.crashed"
	EventRebooted EventType = "actor.rebooted"
	EventExpired  EventType = "actor.expired"
	EventDeleted  EventType = "actor.deleted"
)
