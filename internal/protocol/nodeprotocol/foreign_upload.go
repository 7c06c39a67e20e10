package nodeprotocol

// ForeignUploadRemedy ends the message of a refusal for an upload that the cluster has not registered.
const ForeignUploadRemedy = "copy it to another name, upload it again, or use --force"
