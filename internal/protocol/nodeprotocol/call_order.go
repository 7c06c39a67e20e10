package nodeprotocol

// CallOrderRemedy ends the message of a refusal for an outdated previous_call or previous_change.
const CallOrderRemedy = "read GetSettings again"
